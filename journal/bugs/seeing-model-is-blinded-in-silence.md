# A model that sees answered blind, with status 200, if the library for pictures was missing

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** A screenshot in a tool's result was dropped on a machine whose llama.cpp had been installed without `--pictures`. `/api/show` listed `vision`, and nothing in the answer told of it.

**Cause.** A fault of the machine was treated like a model with no projector. So were a projector that does not suit its model, and a tile that does not fit a batch.

**Fix.** Only a fault of the picture itself, such as a damaged file, is told to the model in words. A fault of the machine or of the projector refuses the request, and says what to install or change. A machine that cannot show pictures does not list `vision`.

**Considered and rejected.** Refusing every picture that is not shown. A client cannot take back its history, so one SVG in a tool's result would end a conversation for good. So would any picture on a platform that has no library at all, where the model is now simply one that does not see.

**Cost.** On such a machine, a conversation with a picture in its history is refused until the library is installed.

**Test.** `TestAModelThatSeesNeverAnswersBlind`.
