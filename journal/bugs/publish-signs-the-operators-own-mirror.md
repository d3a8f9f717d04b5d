# `publish` signed a web address that every volunteer had to refuse

**Fixed.**

**Found by** an outside test that followed reports about other programs.

**How it showed.** `HF_ENDPOINT` named a cache on the operator's machine. `publish hf:` succeeded, and every chat failed with `no reachable holder`.

**Cause.** Nothing asked whether members may use the address.

**Fix.** `publish` and `share` apply the members' own rule to the address first, and refuse it. They look no name up, and leave out this machine's own networks, since a public server may have a private address for its operator.

**Cost.** A public name that leads everybody to a private address is still signed.

**Test.** `TestAnAddressThatMembersRefuseIsKnownBeforeItIsSigned`, and the script `reports/publish-signs-the-operators-own-mirror`.
