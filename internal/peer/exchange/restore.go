package exchange

import "github.com/kestrel-commons/kestrel/internal/wire"

// Restoring tells a seed which repairs restore a last copy, by a tracker's word.
func (x *Exchange) Restoring(list []wire.Restoration) { x.do(func() { x.sched.Restoring(list) }) }
