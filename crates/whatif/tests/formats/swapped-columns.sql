-- What version 0.2.3 ran, on a lone node, to make swapped-columns.tar.gz.
CREATE TABLE plans (price int, offer int) DISTRIBUTED REPLICATED;
INSERT INTO plans VALUES (100, 7);
CREATE CAPTURE sums AS SELECT sum(price) AS of_prices, sum(offer) FROM plans ALLOW (UPDATE plans SET price, offer);
BEGIN;
ALTER TABLE plans RENAME price TO old_price;
ALTER TABLE plans RENAME offer TO price;
COMMIT;
