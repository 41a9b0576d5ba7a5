-- What version 0.2 ran, on a lone node, to make flawed-captures.tar.gz.
CREATE TABLE orders (id integer, customer integer, shipment integer, product integer);
CREATE TABLE customers (id integer, age integer);
CREATE TABLE shipments (id integer, cost integer);
CREATE TABLE prices (product integer, list text, price integer);
INSERT INTO orders SELECT i, i % 50, i % 600, i % 10 FROM generate_series(1, 1000) i;
INSERT INTO customers SELECT i, 16 + i FROM generate_series(0, 49) i;
INSERT INTO shipments SELECT i, 5 FROM generate_series(0, 599) i;
INSERT INTO prices SELECT i % 10, CASE WHEN i < 10 THEN 'old' ELSE 'new' END, 10 + i FROM generate_series(0, 19) i;
CREATE CAPTURE three_joins AS SELECT count(*) AS lines, sum(s.cost) AS shipping, sum(p.price) AS goods
  FROM orders o LEFT JOIN customers c ON c.id = o.customer LEFT JOIN shipments s ON s.id = o.shipment
  LEFT JOIN prices p ON p.product = o.product WHERE c.age IS NULL OR c.age >= 18
  ALLOW (DELETE FROM customers; DELETE FROM shipments; DELETE FROM prices);
CREATE TABLE benchmarks (id integer, flops double precision, load real, taken text);
INSERT INTO benchmarks SELECT i, (i % 5) * 1e17, 33554448, '20260301-10:30:00' FROM generate_series(1, 100) i;
CREATE CAPTURE slow AS SELECT count(*) FILTER (WHERE flops < $bar) AS below FROM benchmarks WHERE id > 0
  ALLOW (SET $bar double precision DEFAULT 2e17 BETWEEN 2e17 AND 3e17; WHY NOT);
CREATE CAPTURE printed AS SELECT DISTINCT load::text FROM benchmarks;
CREATE CAPTURE taken AS SELECT max(taken::timestamp) FROM benchmarks;
CREATE CAPTURE misbound AS SELECT list, count(*) FROM prices GROUP BY list UNION ALL SELECT substr('a1b', '2'), 0;
CREATE CAPTURE sound AS SELECT count(*) FILTER (WHERE flops < $bar) AS below FROM benchmarks
  WHERE id NOT IN (SELECT age FROM customers) ALLOW (SET $bar double precision DEFAULT 1 BETWEEN 1 AND 1000; DELETE FROM customers);
