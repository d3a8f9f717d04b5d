# A file that was replaced during the sample chats was signed all the same

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `publish` exited 0 and replaced the working model with one whose bytes no file had.

**Cause.** The file was checked after hashing, up to ten minutes before signing.

**Fix.** The files stay open, and are checked again under the lock, just before signing.

**Test.** `TestAFileReplacedDuringTheSampleChatsIsNotSigned`.
