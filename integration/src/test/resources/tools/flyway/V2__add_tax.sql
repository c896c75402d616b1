ALTER TABLE claim ADD COLUMN tax_rate numeric(3, 2) NOT NULL DEFAULT 0.25;
CREATE INDEX claim_claimant ON claim (claimant_id);
COMMENT ON COLUMN claim.tax_rate IS 'Withheld at payout';
