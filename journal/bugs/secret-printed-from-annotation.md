# A Secret's value was printed from an annotation

Found by an independent model tester (area: remainder).

## Symptom

`get` and `diff` printed an annotation that held a value of several lines as a JSON string, or the value from before a
rotation.

## Cause

Annotations were searched only for the literal and base64 forms of the displayed versions.

## Fix

Each line of a value is searched for too, JSON and URL escapes are decoded repeatedly, and the values of all retained
versions count.

## Cost

One listing of an annotated Secret's versions. A value that left the window, or is in another encoding, cannot be recognized.

## Test

`TestGetContentMasksEscapedCopiesOfSecretData` in internal/kube; `TestDiffMasksAnnotationWithValueOfEitherVersion` in
internal/revctl.

## What failed

Searching for the escaped forms instead does not suffice: encoders differ in what they escape.
