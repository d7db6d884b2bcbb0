# A CRD was restored without the Service of its conversion webhook

Found by an independent model tester (area: kubernetes).

## Symptom

The plan had no conflict, although objects in another version could not be listed then. This was found by reading the code.

## Cause

Only admission webhooks and APIServices were checked.

## Fix

The Service must be live, or in the same plan.

## Cost

One more conflict.

## Test

`TestDefinitionNeedsServiceOfItsConversionWebhook` in internal/kube; `testConversionWebhook` in test/kubernetes.

## What failed

The first fix had no effect under a real API server. It read the field of `apiextensions.k8s.io/v1`, as its hand-written test value had it, but
CRDs are stored as v1beta1. [The same mistake elsewhere](status-without-subresource.md) revealed it.
