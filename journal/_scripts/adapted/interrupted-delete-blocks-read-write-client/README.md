`certificate issue` writes a configuration for another machine, without `source_address`, so the partition no longer included the deleting client. The script adds that setting. Nothing else differs.
