# A waiting repair onto a spare blocks repairs onto homes

Rewritten after the original was lost. It shows on 7359ca7 (1 of 1); the control was not run. See [the entry](../../../bug-waiting-spare-repair-blocks-home-repair.md).
