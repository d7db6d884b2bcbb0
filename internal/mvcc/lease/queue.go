package lease

import (
	"cmp"
	"slices"
)

// queue is a heap in the order of start or expiry. Ties are broken by id, so that all members agree.
type queue []*Lease

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	return cmp.Or(
		cmp.Compare(q[i].Sequence, q[j].Sequence),
		cmp.Compare(q[i].Deadline, q[j].Deadline),
		cmp.Compare(q[i].ID, q[j].ID),
	) < 0
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = i, j
}

func (q *queue) Push(element any) {
	l := element.(*Lease)
	l.queueIndex = len(*q)
	*q = append(*q, l)
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = slices.Delete(*q, len(*q)-1, len(*q))
	return last
}
