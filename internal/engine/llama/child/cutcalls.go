//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

// maxUnseenTokens is how far a model may go on past a limit on tokens.
const maxUnseenTokens = 256

// checkCutCalls is called when a limit cuts a reply after the token last. If that leaves it in doubt whether a call is quoted, the
// model goes on unseen, and the reply fails unless the call then proves to be meant.
// See journal/bugs/cut-doubtful-quotation-makes-the-call.md.
func (s *slot) checkCutCalls(p *parent, r *reply, sampler *sampler, last token) error {
	cut := r.turn.Parser.Clone()
	inDoubt, err := aside(p, bounds{time: schemaTime}, func(func() error) (bool, error) {
		cut.Finish(true)
		return cut.CutInDoubt(), nil
	})
	if !inDoubt {
		return blameSchema(err)
	}
	longer := r.turn.Parser.Clone()
	for range min(maxUnseenTokens, s.contextTokens-r.PromptTokens-r.ReplyTokens) {
		if s.yield(); s.cancelled() {
			return errCancelled
		}
		if err := s.evaluate([]token{last}); err != nil {
			return err
		}
		if last, err = s.sample(p, sampler); err != nil {
			return err
		}
		if s.words.endsReply(last) {
			break
		}
		longer.Feed(s.words.describe(last))
	}
	cutShort := !s.words.endsReply(last)
	_, err = aside(p, bounds{time: schemaTime}, func(func() error) (any, error) { return nil, longer.CheckMeant(cutShort) })
	return blameSchema(err)
}
