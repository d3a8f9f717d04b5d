# The operator's commands heard of only four rivals

**Fixed.**

**Found by** reading, beside a related fix.

**How it showed.** A tracker with eight rivals gave a command five catalogues, and counted as silent.

**Cause.** A visit took four catalogues at most, although a node has since come to keep eight rivals.

**Fix.** It takes nine.

**Cost.** None is known.

**Test.** `TestACommandHearsOfEveryRival`.
