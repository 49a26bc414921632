# Power loss on one machine

Needs root, loop devices, nft and, for `DISK=fuse`, /dev/fuse. Mounts and the loopback network are private to each run.

    ./build.sh SOURCE_DIRECTORY D
    export WORK_DIRECTORY=D
    ./run.sh ext 1 200 powercluster,powersites,powernodes
    DISK=fuse ./run.sh fuse 4 130 powercluster,powersites,powernodes refresh
    DISK=fuse ./run.sh faults 5 170 diskfault,clusterdiskfault,powersites diskfault,pause,oneway refresh
    DISK=fuse IGNORE_SYNC=1 ./run.sh control 6 20 powercluster    # must fail

ext4 images are shut down without a journal flush. `crashfs` drops unsynced sectors and directory entries, all or at random, and injects errors and stalls. The exit code covers the history, `status`, the final reads and the shares on disk; that of `audit` is only printed.
