# The check of what the sums tell had stopped drawing noise

`told` in `test_noise.py` worked out the noise's variance by a formula on the layout's private fields, so it could not see a fault in `Layout.draws`. Its earlier 300 real draws failed by chance.
It draws again, 6,000 times, once for each layout.
