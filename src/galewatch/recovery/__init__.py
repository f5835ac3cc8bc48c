"""Making a working cluster from the disks that are left. All of it runs while the machines do not."""
