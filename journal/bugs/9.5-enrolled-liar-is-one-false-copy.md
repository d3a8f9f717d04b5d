# An enrolled donor that lies is one false copy

**Inherent.**

**Found by** the design of [enrolment](../enrolled-donors.md).

**How it showed.** An enrolled donor with an empty disk borrows each proof from a real holder, and `status` counts it as a copy of everything.

**Cause.** A proof shows that a peer can get the bytes, and not that it keeps them. No audit of unsealed copies can tell the difference, so the operator's trust is all that there is.

**Fix.** There is none for the liar. A tracker can still withhold an enrolment from a donor that hears from nobody else. A lying tracker's voucher only ends probation: where donors are enrolled, it makes nobody count.

**Meanwhile.** Enrol only donors whom you trust, and more than three of them. Keep the model's own file.

**Test.** `TestAnEnrolledLiarIsNotCounted`, which is expected to fail.
