# The printed kubeadm restore failed on a mount point, after it had stopped the control plane

Found by an independent model tester of the operator's tools.

## Cause

The step renamed the data directory. Its test restore also ran beside that directory, on another disk.

## Fix

Both use hidden subdirectories of the data directory.

## Test

`TestKubeadmRestoreKeepsTheDataDirectoryWhichCanBeAMountPoint` in internal/revctl. test/kubeadm runs the whole procedure.
