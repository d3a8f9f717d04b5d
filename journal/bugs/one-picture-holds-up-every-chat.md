# One photo held up every other chat with the model until it was encoded

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** Beside a picture of 1,600 by 1,200 pixels, a request for four tokens waited 17 s of its 20. Stopping the picture's chat got the engine killed after 5 s.

**Cause.** A chat gave way only before experts, and a projector has none.

**Fix.** ggml calls back after each product of matrices in the projector's graph. The chat gives way there, and ends the graph if it has been stopped. One chat at a time encodes. The short request now takes 0.2 s beside one of 22 s.

**Cost.** None that was measured. A model without experts still gives way only between the batches of a prompt.

**Test.** `TestOtherChatsGoOnWhileATileIsEncodedAndItCanBeStopped`.
