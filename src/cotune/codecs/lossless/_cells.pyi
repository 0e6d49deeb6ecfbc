from cotune.codecs.lossless.cells import join as join
from cotune.codecs.lossless.cells import split as split
