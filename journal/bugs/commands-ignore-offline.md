# `status`, `doctor` and the operator's commands sent packets while traffic was stopped

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** With `offline` saved, `status` and `describe` dialled the trackers, and `host` served the swarm. `status` and `doctor` also dialled during a pause and at the monthly cap. `config` said nothing of that, nor that `max-download` does not slow a host.

**Cause.** A command read only the settings for which it had a flag.

**Fix.** `status` and `doctor` send nothing while any limit stops traffic, and say which. The operator's commands refuse to run while `offline` is set. They do not sign without the network, because asking the trackers is what keeps a stale folder from undoing a change. [They now refuse during a pause too](commands-ignore-pause.md). `config` says what `offline` and `max-download` mean for a host.

**Cost.** A host that has `offline` saved no longer starts, and says why.

**Test.** `TestStatusAndDoctorSendNothingWhileTrafficIsStopped`, `TestAnOperatorsCommandsSendNothingWhileOfflineIsSet`.
