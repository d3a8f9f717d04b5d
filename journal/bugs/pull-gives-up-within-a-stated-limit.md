# A pull gave up within a web server's stated limit

**Fixed.**

**Found by** a review, and then shown on the real programs.

**How it showed.** A model's only source said, as the hub does, that it would allow no requests for 150 s. `pull --all` failed after 62 s with `no reachable holder`.

**Cause.** The wait counted against the pull's patience, although the server was up and had said when to return.

**Fix.** A pull or an export waits out a stated limit that ends within ten minutes of its last chunk, and its status line says for how long. It does not if the user has given `--patience`. A chat still fails in the usual time, since its user can ask again.

**Cost.** A pull takes up to eleven minutes to fail at a server that keeps asking for another minute.

**Test.** `TestAPullWaitsOutAWebServersLimitUnlessThatNeverEnds`, `TestAWebServerThatAnswersNowAndThenIsReachable`.
