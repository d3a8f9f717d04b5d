# Capped proofs, and publishing under a cap

## What held
- `publish URL` with no cap, 400 and 50 Mbit/s, and a cap raised midway, takes about as long as on 5a54d35f (one run each).

## Leads
The first three concern 1ec0fda3, which [has been undone](../bugs/proofs-pass-max-upload.md).

- No test in internal/peer/audit fails if `trustedAllowance` ignores `max-upload`.
- `testify` seems to cap proofs to members on the LAN, which H1 exempts.
- A trusted donor cannot use up the small allowance of a witness capped below about 480 kbit/s, so it never gets more than half of the cap.
- Under a cap, `publish` makes about one request a second, which a web server may ration.
- Not tried: evictions and repairs beside capped, busy witnesses; resets at a pause; relays over TCP; slow drives; a second restore; two trackers that order at once.
