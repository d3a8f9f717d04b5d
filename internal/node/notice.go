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

// Version says which version of a model gave a reply.
type Version struct {
	// Ref is NAME@VERSION, which asks for this very version again.
	Ref string `json:"version"`
	// Retired is Replaced, Withdrawn or Disowned, or is empty if the node's catalogue lists the version.
	Retired string `json:"retired,omitzero"`
	// Confirmed means that a tracker vouched for that catalogue as the newest.
	Confirmed bool `json:"confirmed"`
}

type versionKey struct{}

// WithVersionReport returns a context under which a chat calls report once, just before the first piece of its reply.
func WithVersionReport(ctx context.Context, report func(Version)) context.Context {
	return context.WithValue(ctx, versionKey{}, report)
}

// ReportVersion passes a version to the function that WithVersionReport put in ctx, if there is one.
func ReportVersion(ctx context.Context, version Version) {
	if report, ok := ctx.Value(versionKey{}).(func(Version)); ok {
		report(version)
	}
}
