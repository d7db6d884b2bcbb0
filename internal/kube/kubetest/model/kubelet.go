package model

import corev1 "k8s.io/api/core/v1"

// podResult is the truth about the end of a Pod's container. The zero value means that it has not ended.
type podResult int

const (
	// podSucceeded and podFailed precede the Pod's deletion.
	podSucceeded podResult = iota + 1
	podFailed
	// podKilled exits with 143 on SIGTERM.
	podKilled
	// podAborted exits with 0 on SIGTERM, although its work is incomplete.
	podAborted
	// podSucceededLate completes its work in the grace period. Its writes equal those of podAborted.
	podSucceededLate
)

var exitCodes = map[podResult]int32{podFailed: 1, podKilled: 143}

func isPodFinished(pod *corev1.Pod) bool {
	return pod.Status.Phase == corev1.PodSucceeded || pod.Status.Phase == corev1.PodFailed
}

func isPodActive(item *incarnation) bool {
	return item.isIntact() && !isPodFinished(item.object.(*corev1.Pod))
}

// isRunningBatchPod reports whether item is a Pod whose container can end by itself.
func isRunningBatchPod(item *incarnation) bool {
	pod, isPod := item.object.(*corev1.Pod)
	return isPod && pod.Status.Phase == corev1.PodRunning && pod.Spec.RestartPolicy == corev1.RestartPolicyNever
}

// runPod is the scheduler and the kubelet.
func (c *Cluster) runPod(item *incarnation) {
	switch pod := item.object.(*corev1.Pod); {
	case item.isIntact():
		if pod.Status.Phase == corev1.PodPending {
			updateObject(c, item, func(pod *corev1.Pod) {
				pod.Spec.NodeName, pod.Status.Phase, pod.Status.StartTime = "node", corev1.PodRunning, c.getTimestamp()
			})
		}
	case *pod.DeletionGracePeriodSeconds == 0:
	case isPodFinished(pod):
		updateObject(c, item, c.markTerminating)
	case isRunningBatchPod(item) && c.hasGracefulExits:
		c.finishPod(item, pickElement(c.random, podKilled, podKilled, podAborted, podSucceededLate))
	case pod.Spec.RestartPolicy == corev1.RestartPolicyAlways:
		c.finishPod(item, podAborted)
	default:
		c.finishPod(item, podKilled)
	}
}

func (c *Cluster) finishPod(item *incarnation, result podResult) {
	item.result = result
	updateObject(c, item, func(pod *corev1.Pod) {
		state := &corev1.ContainerStateTerminated{ExitCode: exitCodes[result], FinishedAt: *c.getTimestamp()}
		pod.Status.ContainerStatuses = []corev1.ContainerStatus{{Name: "main", State: corev1.ContainerState{Terminated: state}}}
		pod.Status.Phase = corev1.PodSucceeded
		if state.ExitCode != 0 {
			pod.Status.Phase = corev1.PodFailed
		}
	})
}
