# Lowering the cache under two chats stalled both for 20 s, and failed one

**Fixed.**

**Found by** an outside test of the commands and the chat programs.

**How it showed.** The new cap suited either model, but not both.

**Cause.** Turns were checked to fit together only when they began. Each then held its dense weights, and waited for the other's room.

**Fix.** Turns that have begun keep room for their dense weights and one expert each until they end.

**Cost.** The cache can be over a lowered cap by that much until those turns have ended.

**Test.** `TestTwoChatsEndAlthoughTheCacheIsLoweredUnderThem`.
