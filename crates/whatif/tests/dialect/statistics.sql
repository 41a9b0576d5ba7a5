-- PostgreSQL's last digits depend on the order of its rows, so these are rounded.
SELECT round(corr(x, id)::numeric, 9), round(regr_slope(x, id)::numeric, 9) AS slope, round(regr_intercept(x, id)::numeric, 9) AS intercept, round(regr_r2(x, id)::numeric, 9) AS r2, regr_count(x, k) FROM a
SELECT round(covar_pop(x, k)::numeric, 9), round(covar_samp(x, k)::numeric, 9) AS sample, round(regr_sxx(x, k)::numeric, 9) AS xx, round(regr_syy(x, k)::numeric, 9) AS yy, round(regr_sxy(x, k)::numeric, 9) AS xy FROM a
SELECT k, regr_avgx(x, id), regr_avgy(x, id), corr(x, k), regr_slope(id, k), regr_r2(k, id), covar_samp(id, x), covar_pop(id, x), regr_count(x, id) FILTER (WHERE id > 1) FROM a GROUP BY k
SELECT corr(k, k), regr_count(k, k), regr_avgx(k, k), covar_pop(k, k) FROM nothing
SELECT round(regr_slope(x::float8, date_part('epoch', d))::numeric, 15) FROM a
SELECT id, round((regr_slope(x, id) OVER (ORDER BY id RANGE 2 PRECEDING))::numeric, 9) FROM a
SELECT corr(s, id) FROM a
SELECT corr(id) FROM a
