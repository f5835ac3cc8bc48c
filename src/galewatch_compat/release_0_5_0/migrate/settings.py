from galewatch_compat.release_0_5_0.pipe import Settings
