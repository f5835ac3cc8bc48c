from galewatch_0_5_0.pipe import Settings
