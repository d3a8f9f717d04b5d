package tracker

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestTurnsAreTakenInOrderAndNobodyWaitsForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns{lock: new(sync.Mutex)}
		var order []int
		slow, stuck := make(chan struct{}), make(chan struct{})
		defer close(stuck)
		go q.await(func() { <-slow })
		synctest.Wait()
		for i := range 3 {
			if !q.take(turn{work: func() { order = append(order, i) }, then: func() { <-stuck }}) {
				t.Error("a turn was taken during another")
			}
		}
		close(slow)
		q.await(func() { order = append(order, 3) }) // although what follows the others never ends
		if !slices.Equal(order, []int{0, 1, 2, 3}) {
			t.Errorf("the order was %v", order)
		}
		synctest.Wait()
		if q.take(turn{work: func() {}}) {
			t.Error("a turn was queued behind none")
		}
	})
}
