# A second `demo --dir` deleted what the user had put in the first one's folders

**Fixed.**

**Found by** an outside test that read the code behind the promises.

**How it showed.** A file that was saved in the demo's `chatter` folder was gone after the next demo.

**Cause.** A demo deleted any folder that had its mark.

**Fix.** A demo that ends lists in the mark what it has left, and the next one refuses a folder that has anything else.

**Cost.** A demo that is killed leaves no list, and nor does an earlier build. Their folders are deleted as before.

**Test.** `TestADemoDeletesOnlyWhatTheLastOneLeft`
