-- A trigger keeps each customer's count of orders, and deleting a customer deletes the orders.
CREATE TABLE customers (
  id BIGINT AUTO_INCREMENT PRIMARY KEY,
  email VARCHAR(100) NOT NULL UNIQUE,
  born DATE NOT NULL,
  orders INT NOT NULL DEFAULT 0
);
CREATE TABLE orders (
  id BIGINT AUTO_INCREMENT PRIMARY KEY,
  customer_id BIGINT NOT NULL REFERENCES customers (id) ON DELETE CASCADE,
  details JSON NOT NULL,
  placed TIMESTAMP(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6)
);
CREATE TRIGGER counted AFTER INSERT ON orders FOR EACH ROW
  UPDATE customers SET orders = orders + 1 WHERE id = NEW.customer_id;
