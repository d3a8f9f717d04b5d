# Any stranger could run a node out of memory with long TLS certificates

**Fixed.**

**Found by** an outside test of the project's security.

**How it showed.** A certificate of 260 kB that listed 130,000 empty URIs held 20 MB for each connection. A banned stranger ran a `host` with 1 GB out of memory with 39 MB.

**Cause.** The TLS library reads and parses a certificate of up to 256 KiB, and keeps it for as long as the connection lasts. Nothing looked at its size.

**Fix.** A handshake fails once it needs more than 4 KiB, which is before the excess is parsed. That holds at both ends, over TCP, QUIC and circuits. A certificate of over 1 KiB is refused, so its parsed form is not kept. An honest one has 400 bytes.

**Cost.** A later version cannot have a longer certificate or handshake than that, and still talk to this one.

**Test.** `TestOneAddressHoldsLittleOfARealServersMemory`, `TestALongCertificateIsRefusedBeforeItIsRead` and `TestALongCertificateIsNeverParsedOverQUIC`.
