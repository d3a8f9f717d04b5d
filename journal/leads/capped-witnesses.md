# Capped proofs, and publishing under a cap

## What held
- `publish URL` with no cap, 400 and 50 Mbit/s, and a cap raised midway, takes about as long as on 5a54d35f (one run each).

## Leads
- Under a cap, `publish` makes about one request a second, which a web server may ration.
- Not tried: evictions and repairs beside capped, busy witnesses; resets at a pause; relays over TCP; slow drives; a second restore; two trackers that order at once.
