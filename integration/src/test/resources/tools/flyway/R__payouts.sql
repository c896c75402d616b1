CREATE OR REPLACE VIEW payout AS SELECT id, prize * (1 - tax_rate) AS amount FROM claim;
