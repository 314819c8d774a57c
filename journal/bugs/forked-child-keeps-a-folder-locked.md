# A folder stayed locked after its holder had let it go

**Found by** a run of CI, in which `a_damaged_identity_is_not_mistaken_for_another_clusters` got `InUse` once.

**Cause.** The lock belongs to the open file, and ended only when that was closed. A child that another thread has forked shares the file until its `exec`. Tests in the same program start `sh`. That this was the cause of the one failure is inferred, and was not observed.

**Fix.** The holder unlocks the file when it is dropped.

**Cost.** None.

**Tests.** `a_lock_ends_with_its_holder_though_its_descriptor_is_shared`, in `synod-segments`.
