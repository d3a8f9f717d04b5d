package node

import "context"

type noticesKey struct{}

// WithNotices returns a context under which a chat passes to tell what its user should know beside the reply.
// Without one, notices go to the node's log.
func WithNotices(ctx context.Context, tell func(notice string)) context.Context {
	return context.WithValue(ctx, noticesKey{}, tell)
}

// Notify passes a notice to the function that WithNotices put in ctx, and reports whether there was one.
func Notify(ctx context.Context, notice string) bool {
	tell, ok := ctx.Value(noticesKey{}).(func(string))
	if ok {
		tell(notice)
	}
	return ok
}

func (n *Node) notify(ctx context.Context, notice string) {
	if !Notify(ctx, notice) {
		n.log.Warn(notice)
	}
}
