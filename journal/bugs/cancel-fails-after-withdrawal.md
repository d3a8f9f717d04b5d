# `pull --cancel` failed once the model had been withdrawn

**Fixed.**

**Found by** reading the code.

**How it showed.** The model's dense weights had not arrived, and the command said that there was no such model.

**Cause.** It first chose the version that a chat would get, and there was none.

**Fix.** It cancels the download of any version that this machine knows.

**Test.** `TestABackgroundPullOfAWithdrawnModelCanBeCancelled`.
