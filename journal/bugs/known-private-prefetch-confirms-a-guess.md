# An idle private machine confirmed a guess at its prompt, by what it did not prefetch

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** An operator chatted with a guess. The machine whose prompt that was then took 0.02 MB, and another took 0.78 MB.

**Cause.** The guess made its slices popular, and a private node prefetched just those that it lacked.

**Fix.** A private chatter prefetches nothing on a tracker's word, and its plain `pull` goes by the published profile instead. Both machines now take 0.01 MB. It still asks for the counts, which only tell its scheduler how crowded a slice is.

**Cost.** A private chat fetches a popular expert only when its own engine needs or foresees it. On a 50 Mbit/s line with no added delay, a first reply of 10 tokens from a 100 MB synthetic model took 1.7 to 2.0 s and 8.8 MB, against 1.7 to 2.3 s and 9.3 to 11.1 MB before (three runs each). Long round trips should cost more, and were not measured.

**Test.** `TestAPrivateChatterPrefetchesNothingOnATrackersWord`, and the script `known-private-prefetch-confirms-a-guess`.
