# Any member got thirty times its ration of proofs through the roll call

**Fixed.**

**Found by** an outside test of links and hostile members.

**How it showed.** With the tracker up, one network got 2,400 proofs in 20 s, where its ration was 144. The donor read 628 MB for them.

**Cause.** Only the visits were limited, at 32 a second, and each could ask for four proofs.

**Fix.** Visits and audits share one ration. A donor that keeps a roll call itself gives each network 16 more a second, since a whole swarm may be in one. A visit waits for its ration.

**Tried.** Refusing was dropped on paper: a visitor takes two unanswered challenges for a lie, and stops counting the donor for ten minutes. Giving no proofs to a visitor that has proved nothing would blind an empty newcomer.

**Cost.** Forty donors in one network need about 10 s for a round in which all have new copies, instead of 5 s.

**Test.** `TestVisitsShareTheRationOfProofs`.
